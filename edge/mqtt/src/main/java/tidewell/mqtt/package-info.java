/**
 * The part of MQTT 5 that units need: QoS 0, and no stored sessions. It is no broker, since nothing that one client
 * publishes reaches another. Names such as MQTT-3.1.2-22 are the numbered statements of the OASIS standard.
 */
package tidewell.mqtt;
