package dev.koru.runtime;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.PasswordAuthentication;
import java.net.URLDecoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The HTTP proxies that {@code https_proxy}, {@code http_proxy}, {@code all_proxy} and {@code no_proxy} select. */
public final class ProxySettings {
    private static final int DEFAULT_PORT = 80;
    private static final int MAX_PORT = 65_535;
    private static final Pattern PROXY_URL = Pattern.compile(
            "(?i)(http://)?((?<credentials>[^/]*)@)?(?<host>[\\w.-]+|\\[[0-9a-f:.]+(%\\w+)?])(:(?<port>\\d{1,5}))?(/(?!/)[^@]*)?");
    private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.\\d+){3}|::1");
    private static final Pattern LOOPBACK_PROXY =
            Pattern.compile("(http://)?([^/]*@)?\\[?(" + LOOPBACK_HOST + ")]?(:\\d+)?/?");
    private static final Pattern IP_ADDRESS = Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}|[0-9a-f:.]*:[0-9a-f:.]*");

    private final Map<String, String> variables;

    /**
     * A proxy that supports {@code CONNECT}.
     *
     * @param credentials for basic authentication; absent if the proxy's URL has none
     */
    public record HttpProxy(String host, int port, @Nullable PasswordAuthentication credentials) {
        @Override
        public String toString() {
            return host + ":" + port;
        }
    }

    public ProxySettings(Map<String, String> variables) {
        this.variables = variables;
    }

    public static ProxySettings readEnvironment() {
        return new ProxySettings(System.getenv());
    }

    /**
     * Returns the proxy for a destination, or empty for a direct connection.
     *
     * @param scheme {@code http}, or {@code https} for any TLS connection
     * @throws IllegalArgumentException if the selected variable is not the URL of an HTTP proxy
     */
    public Optional<HttpProxy> findProxy(String scheme, String host, int port) {
        String name = readVariable(scheme + "_proxy").isEmpty() ? "all_proxy" : scheme + "_proxy";
        String normalizedHost = normalizeHost(host);
        boolean isDirect = readVariable(name).isEmpty()
                || Pattern.compile("[,\\s]+")
                        .splitAsStream(normalizeHost(readVariable("no_proxy")))
                        .anyMatch(exclusion -> !exclusion.isEmpty() && isExcluded(normalizedHost, port, exclusion));
        // A proxy on another machine cannot reach this machine's loopback addresses.
        boolean isUnreachable = LOOPBACK_HOST.matcher(normalizedHost).matches()
                && !LOOPBACK_PROXY.matcher(readVariable(name)).matches();
        return isDirect || isUnreachable ? Optional.empty() : Optional.of(parseProxy(name));
    }

    /** The lowercase name has precedence, as in curl. */
    private String readVariable(String name) {
        return variables
                .getOrDefault(name, variables.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
                .strip();
    }

    private HttpProxy parseProxy(String name) {
        String value = readVariable(name);
        // The value can contain a password, so the message omits it.
        String message = "the environment variable " + name + " must have the form http://[USER:PASSWORD@]HOST:PORT";
        // URI rejects host names with underscores and passwords with an unencoded '@', both of which curl accepts.
        Matcher url = PROXY_URL.matcher(value);
        if (!url.matches()) {
            throw new IllegalArgumentException(message);
        }
        int port = url.group("port") == null ? DEFAULT_PORT : Integer.parseInt(url.group("port"));
        if (port > MAX_PORT) {
            throw new IllegalArgumentException(message + ": the port is above " + MAX_PORT);
        }
        PasswordAuthentication credentials = null;
        if (url.group("credentials") != null) {
            String[] fields = url.group("credentials").split(":", 2);
            credentials = new PasswordAuthentication(
                    decodeField(fields[0]),
                    decodeField(fields.length > 1 ? fields[1] : "").toCharArray());
        }
        return new HttpProxy(normalizeHost(url.group("host")), port, credentials);
    }

    /** Decodes percent escapes. A plus sign, or a percent sign that starts no escape, stands for itself. */
    private static String decodeField(String field) {
        return URLDecoder.decode(
                field.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    private static String normalizeHost(String host) {
        return host.toLowerCase(Locale.ROOT).replace("[", "").replace("]", "");
    }

    private static boolean isExcluded(String host, int port, String exclusion) {
        if (exclusion.contains("/")) {
            String[] fields = exclusion.split("/", 2);
            return isInSubnet(host, fields[0], fields[1]);
        }
        String suffix = "." + exclusion.replaceFirst("^\\*?\\.", "");
        return exclusion.equals("*") || ("." + host).endsWith(suffix) || ("." + host + ":" + port).endsWith(suffix);
    }

    private static boolean isInSubnet(String host, String network, String prefixLength) {
        if (!IP_ADDRESS.matcher(host).matches() || !IP_ADDRESS.matcher(network).matches()) {
            return false;
        }
        try {
            byte[] hostBytes = InetAddress.getAllByName(host)[0].getAddress();
            byte[] networkBytes = InetAddress.getAllByName(network)[0].getAddress();
            return hostBytes.length == networkBytes.length
                    && new BigInteger(1, hostBytes)
                                    .xor(new BigInteger(1, networkBytes))
                                    .bitLength()
                            <= Byte.SIZE * hostBytes.length - Integer.parseInt(prefixLength);
        } catch (UnknownHostException | NumberFormatException malformedExclusion) {
            return false;
        }
    }
}
