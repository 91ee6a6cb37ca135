package tidewell.mqtt;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_IMPLEMENTATION_SPECIFIC;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_MALFORMED_PACKET;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_PROTOCOL_ERROR;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_QOS_NOT_SUPPORTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_RETAIN_NOT_SUPPORTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION;

import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.ConnAckPropertiesBuilder;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.Optional;
import java.util.OptionalLong;

/** What the server tells a client that it supports, and the packets that Netty decodes but that break those terms. */
final class Terms {
    private static final String SHARED_FILTER = "$share/";
    private static final int NO_SUCH_QOS = 3;
    /** The largest CONNACK, which has an assigned client id, fits in this. */
    private static final int MIN_PACKET_BYTES = 72;
    /** The most that a SUBACK or UNSUBACK has beside a byte for each filter. */
    private static final int AROUND_CODES_BYTES = 8;

    /** Why a CONNECT is refused, with what the client should do. */
    record Refusal(MqttConnectReturnCode code, String advice) {}

    /** Why a connection is closed. */
    record Breach(Disconnect code, String reason) {}

    private Terms() {}

    static ConnAckPropertiesBuilder offered(Allowance allowance) {
        return new ConnAckPropertiesBuilder()
                .sessionExpiryInterval(0)
                .maximumQos((byte) 0)
                .retainAvailable(false)
                .topicAliasMaximum(0)
                .maximumPacketSize(allowance.maxPacketBytes())
                .subscriptionIdentifiersAvailable(false)
                .sharedSubscriptionAvailable(false);
    }

    /** The largest packet that the client takes. */
    static long maxPacketBytes(MqttConnectVariableHeader connect) {
        return number(connect.properties(), MqttProperties.MAXIMUM_PACKET_SIZE).orElse(Long.MAX_VALUE);
    }

    static Optional<Refusal> refusal(MqttConnectVariableHeader connect) {
        if (connect.version() != MqttVersion.MQTT_5.protocolLevel()) {
            return refuse(CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION, "use MQTT 5");
        }
        if (!connect.isWillFlag() && (connect.willQos() != 0 || connect.isWillRetain())) {
            return refuse(CONNECTION_REFUSED_MALFORMED_PACKET, "set no Will QoS or Will Retain without a will");
        }
        if (connect.willQos() == NO_SUCH_QOS) {
            return refuse(CONNECTION_REFUSED_MALFORMED_PACKET, "set no Will QoS of 3");
        }
        if (connect.willQos() != 0) {
            return refuse(CONNECTION_REFUSED_QOS_NOT_SUPPORTED, "give its will QoS 0");
        }
        if (connect.isWillRetain()) {
            return refuse(CONNECTION_REFUSED_RETAIN_NOT_SUPPORTED, "leave its will without retain");
        }
        return inProperties(connect);
    }

    private static Optional<Refusal> inProperties(MqttConnectVariableHeader connect) {
        MqttProperties properties = connect.properties();
        if (maxPacketBytes(connect) == 0
                || number(properties, MqttProperties.RECEIVE_MAXIMUM).orElse(1) == 0) {
            return refuse(CONNECTION_REFUSED_PROTOCOL_ERROR, "set no Maximum Packet Size or Receive Maximum of 0");
        }
        if (maxPacketBytes(connect) < MIN_PACKET_BYTES) {
            return refuse(
                    CONNECTION_REFUSED_IMPLEMENTATION_SPECIFIC, "allow packets of " + MIN_PACKET_BYTES + " bytes");
        }
        if (number(properties, MqttProperties.REQUEST_RESPONSE_INFORMATION).orElse(0) > 1
                || number(properties, MqttProperties.REQUEST_PROBLEM_INFORMATION)
                                .orElse(0)
                        > 1) {
            return refuse(CONNECTION_REFUSED_PROTOCOL_ERROR, "set a request for information to 0 or 1");
        }
        if (has(properties, MqttProperties.AUTHENTICATION_METHOD)) {
            return refuse(CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD, "use a certificate");
        }
        return has(properties, MqttProperties.AUTHENTICATION_DATA)
                ? refuse(CONNECTION_REFUSED_PROTOCOL_ERROR, "send no Authentication Data without a method")
                : Optional.empty();
    }

    /** {@code maxPacketBytes} is the client's own limit. */
    static Optional<Breach> breach(MqttMessage message, long maxPacketBytes) {
        return switch (message) {
            case MqttPublishMessage publish -> inPublish(publish);
            case MqttSubscribeMessage subscribe ->
                inFilters(subscribe.payload().topicSubscriptions().size(), maxPacketBytes)
                        .or(() -> inSubscribe(subscribe));
            case MqttUnsubscribeMessage unsubscribe ->
                inFilters(unsubscribe.payload().topics().size(), maxPacketBytes);
            default -> Optional.empty();
        };
    }

    /** The answer is owed, and must not be too large for the client (MQTT-3.1.2-24). */
    private static Optional<Breach> inFilters(int count, long maxPacketBytes) {
        if (count == 0) {
            return broken(Disconnect.PROTOCOL_ERROR, "name at least one topic filter");
        }
        return count + AROUND_CODES_BYTES > maxPacketBytes
                ? broken(Disconnect.QUOTA_EXCEEDED, "name fewer topic filters at once")
                : Optional.empty();
    }

    private static Optional<Breach> inPublish(MqttPublishMessage publish) {
        MqttProperties properties = publish.variableHeader().properties();
        if (publish.fixedHeader().qosLevel() != MqttQoS.AT_MOST_ONCE) {
            return broken(Disconnect.QOS_NOT_SUPPORTED, "publish with QoS 0");
        }
        if (publish.fixedHeader().isRetain()) {
            return broken(Disconnect.RETAIN_NOT_SUPPORTED, "publish without retain");
        }
        if (publish.fixedHeader().isDup()) {
            return broken(Disconnect.MALFORMED_PACKET, "publish without DUP at QoS 0");
        }
        if (has(properties, MqttProperties.TOPIC_ALIAS)) {
            return broken(Disconnect.TOPIC_ALIAS_INVALID, "publish without a topic alias");
        }
        return has(properties, MqttProperties.SUBSCRIPTION_IDENTIFIER)
                ? broken(Disconnect.PROTOCOL_ERROR, "publish without a subscription identifier")
                : Optional.empty();
    }

    private static Optional<Breach> inSubscribe(MqttSubscribeMessage subscribe) {
        var wanted = subscribe.payload().topicSubscriptions();
        if (has(subscribe.idAndPropertiesVariableHeader().properties(), MqttProperties.SUBSCRIPTION_IDENTIFIER)) {
            return broken(Disconnect.SUBSCRIPTION_IDENTIFIERS_NOT_SUPPORTED, "subscribe without an identifier");
        }
        return wanted.stream().anyMatch(one -> one.topicFilter().startsWith(SHARED_FILTER))
                ? broken(Disconnect.SHARED_SUBSCRIPTIONS_NOT_SUPPORTED, "subscribe without " + SHARED_FILTER)
                : Optional.empty();
    }

    private static boolean has(MqttProperties properties, int id) {
        return properties.getProperty(id) != null;
    }

    private static OptionalLong number(MqttProperties properties, int id) {
        return properties.getProperty(id) instanceof MqttProperties.IntegerProperty number
                ? OptionalLong.of(Integer.toUnsignedLong(number.value()))
                : OptionalLong.empty();
    }

    private static Optional<Refusal> refuse(MqttConnectReturnCode code, String advice) {
        return Optional.of(new Refusal(code, advice));
    }

    private static Optional<Breach> broken(Disconnect code, String reason) {
        return Optional.of(new Breach(code, reason));
    }
}
