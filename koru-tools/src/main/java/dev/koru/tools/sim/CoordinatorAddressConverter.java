package dev.koru.tools.sim;

import dev.koru.runtime.NodeAddress;
import dev.koru.simulator.worker.WorkerProtocol;
import java.net.URI;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

final class CoordinatorAddressConverter implements ITypeConverter<NodeAddress> {
    @Override
    public NodeAddress convert(String value) {
        URI uri = URI.create("//" + value);
        if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > 65_535) {
            throw new TypeConversionException("'" + value + "' is not of the form HOST:PORT");
        }
        return WorkerProtocol.createAddress(uri.getHost(), uri.getPort());
    }
}
