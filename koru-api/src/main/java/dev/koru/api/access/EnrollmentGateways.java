package dev.koru.api.access;

import dev.koru.api.Validation;
import dev.koru.api.cluster.NodeSpec;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The gateway addresses that enrollment gives to robots.
 *
 * @param gateways {@code host:base_port} of each; in a request, an empty list selects the gateway nodes themselves
 */
public record EnrollmentGateways(List<String> gateways) {
    private static final Pattern ADDRESS = Pattern.compile("\\[?(.+?)]?:(\\d{1,5})$");

    public EnrollmentGateways {
        for (String gateway : gateways) {
            Matcher address = ADDRESS.matcher(gateway);
            Validation.require(
                    address.matches(), "a gateway must be HOST:BASE_PORT, but is " + Validation.quote(gateway));
            Validation.requireHost("the host of a gateway", address.group(1));
            Validation.requireRange("the base port of a gateway", Integer.valueOf(address.group(2)), 1, 65_535);
        }
    }

    /** Returns this list if a request may set it. A saved list can have malformed hosts. */
    public EnrollmentGateways checkNewHosts() {
        gateways.forEach(gateway -> NodeSpec.checkNewHost(
                "the host of a gateway", ADDRESS.matcher(gateway).replaceFirst("$1")));
        return this;
    }
}
