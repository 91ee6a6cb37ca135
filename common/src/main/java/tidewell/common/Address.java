package tidewell.common;

/** A host and port, as given on a command line. */
public record Address(String host, int port) {
    public static final int MAX_PORT = 65_535;

    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        if (colon < 1 || !port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > MAX_PORT) {
            throw new InputException("'" + text + "' is not an address. Write host:port, such as 127.0.0.1:7300.");
        }
        return new Address(text.substring(0, colon).replaceAll("^\\[|]$", ""), Integer.parseInt(port));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
