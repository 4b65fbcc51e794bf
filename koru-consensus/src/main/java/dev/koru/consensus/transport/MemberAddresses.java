package dev.koru.consensus.transport;

import dev.koru.consensus.core.Configurations;
import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.MemberAddress;
import dev.koru.consensus.wire.MemberId;
import dev.koru.runtime.AddressResolver;
import dev.koru.runtime.NodeAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Resolves the members of one group. The local resolver takes precedence, but it can lack a member that was just added
 * or is being removed, so configurations carry addresses too. Call it on the event loop of the group.
 */
public final class MemberAddresses {
    private final AddressResolver resolver;
    private final Map<String, MemberAddress> learnedAddresses = new HashMap<>();

    MemberAddresses(AddressResolver resolver) {
        this.resolver = resolver;
    }

    public void learnAddresses(Configuration configuration) {
        configuration.getAddressesList().forEach(address -> learnedAddresses.put(address.getNodeName(), address));
    }

    /** Returns {@code configuration} with the known addresses of its members. */
    public Configuration attachAddresses(Configuration configuration) {
        Configuration.Builder builder = configuration.toBuilder();
        for (MemberId member : Configurations.listMembers(configuration)) {
            String nodeName = member.getNodeName();
            resolver.findAdvertisedAddress(nodeName)
                    .or(() -> findLearnedAddress(nodeName))
                    .ifPresent(address -> builder.addAddresses(MemberAddress.newBuilder()
                            .setNodeName(nodeName)
                            .setHost(address.host())
                            .setBasePort(address.basePort())));
        }
        return builder.build();
    }

    Optional<NodeAddress> findAddress(String nodeName) {
        return resolver.findAddress(nodeName).or(() -> findLearnedAddress(nodeName));
    }

    private Optional<NodeAddress> findLearnedAddress(String nodeName) {
        return Optional.ofNullable(learnedAddresses.get(nodeName))
                .map(address -> new NodeAddress(nodeName, address.getHost(), address.getBasePort()));
    }
}
