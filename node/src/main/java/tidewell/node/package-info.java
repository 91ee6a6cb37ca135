/** The dispatch process: threads, sockets, disks and operator interfaces. */
package tidewell.node;
