import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:https";
import { join } from "node:path";
import Provider from "oidc-provider";
import { runProgram } from "./local-cluster.js";

export const CLIENT_ID = "koru";
const KEY_ID = "test";

/** `oidc-provider` on loopback, over HTTPS. Its pages are replaced, because the default ones load fonts from the Internet. */
export class LocalProvider {
  /** While this is true, no request gets an answer. */
  isHung = false;
  #privateKey = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;

  /** `groupsByUser` has the accounts. The certificate is written to `directory`. */
  async start(directory, redirectUris, groupsByUser) {
    this.caFile = join(directory, "provider.crt");
    const keyFile = join(directory, "provider.key");
    await runProgram("openssl", [
      ..."req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=provider".split(" "),
      ...["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", keyFile, "-out", this.caFile],
    ]);
    this.certificatePem = await readFile(this.caFile, "utf8");
    this.server = createServer({ key: await readFile(keyFile), cert: this.certificatePem }).listen(0, "127.0.0.1");
    await once(this.server, "listening");
    this.issuer = `https://127.0.0.1:${this.server.address().port}`;
    const provider = new Provider(this.issuer, this.#createConfiguration(redirectUris, groupsByUser));
    const handleRequest = provider.callback();
    this.server.on("request", (request, response) => {
      if (!this.isHung) {
        const isInteraction = request.url.startsWith("/interaction/");
        (isInteraction ? handleInteraction.bind(null, provider) : handleRequest)(request, response);
      }
    });
  }

  stop() {
    this.server?.close();
    this.server?.closeAllConnections();
  }

  /** Returns a JWT as a CI system would issue it, or a forged one with another `privateKey`. */
  signJwt(claims, privateKey = this.#privateKey) {
    const content = [
      { alg: "RS256", kid: KEY_ID },
      { iss: this.issuer, aud: CLIENT_ID, exp: Math.floor(Date.now() / 1000) + 3600, ...claims },
    ]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${content}.${sign("sha256", Buffer.from(content), privateKey).toString("base64url")}`;
  }

  #createConfiguration(redirectUris, groupsByUser) {
    const renderForm = (context, form) =>
      renderPage(context, form.replace("</form>", "<button>Confirm</button></form>"));
    return {
      clients: [
        {
          client_id: CLIENT_ID,
          token_endpoint_auth_method: "none",
          redirect_uris: redirectUris,
          grant_types: ["authorization_code", "refresh_token", "urn:ietf:params:oauth:grant-type:device_code"],
        },
      ],
      jwks: { keys: [{ ...this.#privateKey.export({ format: "jwk" }), kid: KEY_ID }] },
      cookies: { keys: ["test"] },
      claims: { openid: ["sub"], email: ["email", "email_verified"], groups: ["groups"] },
      conformIdTokenClaims: false,
      pkce: { required: () => true },
      issueRefreshToken: () => true,
      clientBasedCORS: (_, origin) => redirectUris.includes(`${origin}/`),
      ttl: Object.fromEntries(
        ["AccessToken", "DeviceCode", "Grant", "IdToken", "Interaction", "RefreshToken", "Session"].map((kind) => [
          kind,
          3600,
        ]),
      ),
      findAccount: (_, sub) => ({
        accountId: sub,
        claims: () => ({ sub, email: `${sub}@example.com`, email_verified: true, groups: groupsByUser[sub] }),
      }),
      renderError: (context, details) => renderPage(context, JSON.stringify(details)),
      features: {
        devInteractions: { enabled: false },
        deviceFlow: {
          enabled: true,
          userCodeInputSource: renderForm,
          userCodeConfirmSource: renderForm,
          successSource: (context) => renderPage(context, "The device is signed in."),
        },
      },
    };
  }
}

function renderPage(context, html) {
  context.type = "html";
  context.body = `<!doctype html>${html}`;
}

/** Asks for a user name, and grants the requested scopes. An empty name denies the request. */
async function handleInteraction(provider, request, response) {
  const accountId = new URL(request.url, provider.issuer).searchParams.get("user");
  if (accountId === null) {
    response.setHeader("Content-Type", "text/html");
    response.end("<!doctype html><form><label>User <input name=user></label><button>Log in</button></form>");
    return;
  }
  const { params } = await provider.interactionDetails(request, response);
  const grant = new provider.Grant({ accountId, clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  const result = accountId
    ? { login: { accountId }, consent: { grantId: await grant.save() } }
    : { error: "access_denied" };
  await provider.interactionFinished(request, response, result);
}
