/** Authenticates the JWTs of OpenID Connect providers. */
package dev.koru.http.oidc;
