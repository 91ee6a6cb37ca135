package tidewell.node;

import com.google.protobuf.MessageLite;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.message.connect.connack.Mqtt5ConnAck;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tidewell.protocol.unit.Downlink;

/** An MQTT 5 client that someone else wrote, and that is strict about the specification. */
public final class StockClient implements AutoCloseable {
    public final Mqtt5BlockingClient mqtt;
    public final Mqtt5ConnAck terms;
    private final Mqtt5BlockingClient.Mqtt5Publishes received;

    public StockClient(int port) {
        mqtt = Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(port).buildBlocking();
        received = mqtt.publishes(MqttGlobalPublishFilter.ALL);
        terms = mqtt.connectWith().noKeepAlive().send();
        mqtt.subscribeWith()
                .topicFilter("tidewell/v1/+/down")
                .qos(MqttQos.AT_MOST_ONCE)
                .send();
    }

    public void publish(String topic, MessageLite message) {
        mqtt.publishWith().topic(topic).payload(message.toByteArray()).send();
    }

    public Downlink receive() throws Exception {
        return Downlink.parseFrom(
                received.receive(40, TimeUnit.SECONDS).orElseThrow().getPayloadAsBytes());
    }

    /** All that has come so far. */
    public List<Downlink> received() throws Exception {
        var messages = new ArrayList<Downlink>();
        for (var next = received.receiveNow(); next.isPresent(); next = received.receiveNow()) {
            messages.add(Downlink.parseFrom(next.get().getPayloadAsBytes()));
        }
        return messages;
    }

    @Override
    public void close() {
        received.close();
        if (mqtt.getState().isConnected()) {
            mqtt.disconnect();
        }
    }
}
