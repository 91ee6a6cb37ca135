/** The MQTT 5 server that units and makers' clouds connect to. */
package tidewell.node.mqtt;
