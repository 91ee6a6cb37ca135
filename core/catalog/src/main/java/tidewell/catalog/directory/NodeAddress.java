package tidewell.catalog.directory;

import tidewell.catalog.wire.NodeRow;

/**
 * Where a node listens.
 *
 * @param site its data centre or zone, which may be lost as a whole. Empty if it names none.
 */
public record NodeAddress(int id, String host, int peerPort, int httpPort, int mqttPort, String site) {
    public static final int MAX_ID = 1_000_000;

    public NodeAddress(int id, String host, int peerPort, int httpPort, int mqttPort) {
        this(id, host, peerPort, httpPort, mqttPort, "");
    }

    public static NodeAddress in(NodeRow row) {
        return new NodeAddress(
                row.getId(), row.getHost(), row.getPeerPort(), row.getHttpPort(), row.getMqttPort(), row.getSite());
    }

    public NodeRow row() {
        return NodeRow.newBuilder()
                .setId(id)
                .setHost(host)
                .setPeerPort(peerPort)
                .setHttpPort(httpPort)
                .setMqttPort(mqttPort)
                .setSite(site)
                .build();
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
