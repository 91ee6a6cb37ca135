/** Who a client is: roles, certificates, revocations, and the authority that makes them. */
package tidewell.web.identity;
