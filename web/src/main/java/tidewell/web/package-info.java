/** HTTP routing, JSON, identities and rights, for servers and their clients. */
package tidewell.web;
