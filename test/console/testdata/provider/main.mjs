// Runs an OpenID Connect provider with one client, whose redirect URI is the argument. It prints its issuer, and ends
// when its standard input does. Any password works. The login is the person's email address.
import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://localhost:${server.address().port}`; // to a browser, another site than the console's 127.0.0.1

const people = {
  "ada@office.example": { name: "Ada Okafor", email_verified: true },
  "omar@operator.example": { name: "Omar Lind", email_verified: true, groups: ["liaisons"] },
  "mallory@office.example": { name: "Mallory", email_verified: false },
};

const provider = new Provider(issuer, {
  clients: [{ client_id: "console", client_secret: "the-client's-secret", redirect_uris: [process.argv[2]] }],
  pkce: { required: () => true },
  claims: { email: ["email", "email_verified"], profile: ["name"], groups: ["groups"] },
  findAccount: (_, id) => ({ accountId: id, claims: () => ({ sub: id, email: id, ...people[id] }) }),
});
provider.use(async (ctx, next) => {
  await next();
  ctx.set("Content-Security-Policy", "default-src 'self' 'unsafe-inline'"); // Its pages would fetch a font from the internet.
});
server.on("request", provider.callback());

console.log("issuer", issuer);
process.stdin.on("end", () => process.exit()).resume();
