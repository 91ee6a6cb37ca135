package tidewell.catalog;

import tidewell.catalog.wire.NodeRow;

/** Where a node listens. */
public record NodeAddress(int id, String host, int peerPort, int httpPort, int mqttPort) {
    public static final int MAX_ID = 1_000_000;

    static NodeAddress in(NodeRow row) {
        return new NodeAddress(row.getId(), row.getHost(), row.getPeerPort(), row.getHttpPort(), row.getMqttPort());
    }

    public String peer() {
        return at(peerPort);
    }

    public String http() {
        return at(httpPort);
    }

    public String mqtt() {
        return at(mqttPort);
    }

    private String at(int port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
