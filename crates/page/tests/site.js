// A deployment as the docs set one up, on loopback: three servers with TLS, a collector, a controller, nginx and Prometheus.
// With `bgp`, an ExaBGP at `relay.sock` speaks to a BIRD. With `twins`, every router also sends to a second collector.
// With `split`, each of two collectors hears every other router.

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir, userInfo } from "node:os";
import { join } from "node:path";
import { BINARY, launch } from "./browser.js";
import { play } from "./sflow.js";

/** The first `location` in the manual, so that what it says is what is tested. */
const LOCATION = /```nginx\n(.*?)```/s.exec(readFileSync(new URL("../../../docs/page.md", import.meta.url), "utf8"))[1];

/** Region k has `size` routers and the addresses 10.k.0.0/16. `customers` name the first /24s of each. */
export async function startSite(after, { regions, size, customers, rules, bgp = false, twins = false, split = false, hosts = 3 }) {
  const ports = twins || split ? [6343, 6344] : [6343];
  const dir = mkdtempSync(join(tmpdir(), "floodwatch-page-"));
  const net = `127.${randomInt(128, 255)}.${randomInt(256)}`;
  const [children, stops] = [[], []];
  after(async () => {
    await Promise.all(stops.map((stop) => stop()));
    await Promise.all(children.map(({ child, ended }) => (child.kill("SIGKILL"), ended)));
    rmSync(dir, { recursive: true, maxRetries: 5 });
  });
  const read = (name) => readFileSync(join(dir, name), "utf8");
  const write = (name, text) => writeFileSync(join(dir, name), text);
  const run = (program, line) => execFileSync(program, line.split(" "), { cwd: dir, encoding: "utf8" });
  function start(program, line, env) {
    const child = spawn(program, line.split(" "), { cwd: dir, env: { ...process.env, ...env }, stdio: ["ignore", "ignore", openSync(join(dir, "log"), "a")] });
    children.push({ child, ended: once(child, "exit") });
    return child;
  }

  const routers = regions.flatMap((region, k) =>
    Array.from({ length: size }, (_, n) => ({ region, name: `edge${n + 1}.${region}`, agent: `172.16.${k}.${n + 1}`, hosts: `10.${k}` })),
  );
  const roster = routers.map(({ region, name, agent }, n) => `${n + 1},${region},${name},${net}.8,${agent},${(split ? [ports[n % 2]] : ports).map((port) => `${net}.9:${port}`).join(" ")}\n`);
  write("roster.csv", `vantage,region,name,exporter,agent,collectors\n${roster.join("")}`);
  const prefixes = regions.flatMap((_, k) => [`10.${k}.0.0/16,\n`, ...customers.map((name, n) => `10.${k}.${n}.0/24,${name}\n`)]);
  write("prefixes.csv", `prefix,customer\n${prefixes.join("")}`);
  const addresses = Array.from({ length: hosts }, (_, k) => `${net}.${k + 1}`);
  run(BINARY, `init site --name example --hosts ${addresses} --roster roster.csv --prefixes prefixes.csv --max-liars 1`);
  write("site/cluster.toml", read("site/cluster.toml").replaceAll("http://", "https://").replace("[[collector]]", `$&\nmetrics = "${net}.9:7410"`));
  run(BINARY, "init site --update");
  run(BINARY, "token add site noor --role operator");
  run(BINARY, "token add site ams --role controller");
  const startServer = (k) => start(BINARY, `server --config site/server-s${k}.toml`);
  const servers = addresses.map((_, k) => startServer(k));
  async function restartServer(k, ...lost) {
    servers[k].kill("SIGKILL");
    await once(servers[k], "exit");
    for (const file of lost) rmSync(join(dir, `site/data/s${k}`, file), { force: true, recursive: true });
    servers[k] = startServer(k);
  }
  const startCollector = (port) => start(BINARY, `collector --config site/collectors/${net}.9-${port}.toml`);
  const [collector, twin] = ports.map(startCollector);
  if (bgp) {
    const channels = "ipv4 { import all; export none; }; flow4 { table rules; import all; export none; };";
    const session = `local ${net}.10 port 1790 as 64500; neighbor ${net}.11 as 64500; strict bind; passive; ${channels}`;
    write("bird.conf", `router id 192.0.2.1; flow4 table rules; protocol device {} protocol bgp floodwatch { ${session} }`);
    const peer = `router-id 192.0.2.2; local-address ${net}.11; connect 1790; local-as 64500; peer-as 64500; family { ipv4 unicast; ipv4 flow; } api { processes [ floodwatch ]; }`;
    const conf = `process floodwatch { run ${BINARY} exabgp-relay ${dir}/relay.sock; encoder text; } neighbor ${net}.10 { ${peer} }`;
    write("exabgp.conf", conf.replaceAll(/[;{}]/g, "$&\n"));
    start("bird", "-f -c bird.conf -s bird.sock");
    start(process.env.EXABGP ?? "exabgp", join(dir, "exabgp.conf"), { exabgp_daemon_user: userInfo().username, exabgp_api_cli: "false" });
  }
  const routes = () => run("birdc", "-s bird.sock show route table all");
  write("rules.toml", rules);
  const controller = start(BINARY, `controller --config site/tokens/ams.toml --rules rules.toml --state-dir controller --name ams-1 --metrics ${net}.9:7411`);
  const startTwinController = () => start(BINARY, "controller --config site/tokens/ams.toml --rules rules.toml --state-dir twin --name ams-2");
  const { floods, stop } = play(routers, `${net}.8`, [`${net}.9`, ...ports]);
  stops.push(stop);

  const location = LOCATION.replaceAll("192.0.2.", `${net}.`).replace(/\/\S*ca\.pem/, "site/ca.pem");
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path .;`).join(" ");
  write("nginx.conf", `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${folders} server { listen ${net}.9:8080; ${location} } }`);
  start("nginx", `-p ${dir} -e stderr -c nginx.conf`);

  mkdirSync(join(dir, ".pki/nssdb"), { recursive: true });
  run("certutil", "-d sql:.pki/nssdb -N --empty-password");
  run("certutil", "-d sql:.pki/nssdb -A -t C,, -n floodwatch -i site/ca.pem");
  const browser = await launch({ ...process.env, HOME: dir });
  stops.push(() => browser.close());
  const [readToken, adminToken, noorsToken] = ["reader", "admin", "tokens/noor"].map((name) => /^token = "(.*)"/m.exec(read(`site/${name}.toml`))[1]);
  const scrape_configs = [
    { job_name: "floodwatch", scheme: "https", tls_config: { ca_file: "site/ca.pem" }, authorization: { credentials: readToken }, static_configs: [{ targets: [1, 2, 3].map((k) => `${net}.${k}:7401`) }] },
    { job_name: "others", static_configs: [{ targets: [`${net}.9:7410`, `${net}.9:7411`] }] },
  ];
  write("prometheus.yml", JSON.stringify({ global: { scrape_interval: "1s" }, scrape_configs }));
  start("prometheus", `--config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address ${net}.9:9090`);
  const query = async (query) => (await fetch(`http://${net}.9:9090/api/v1/query?${new URLSearchParams({ query })}`)).json();
  return { floodwatch: (line) => run(BINARY, line), run, dir, addresses, query, browser, servers, restartServer, collector, twin, startCollector, controller, startTwinController, routes, routers, floods, readToken, adminToken, noorsToken, direct: `https://${net}.1:7401/`, proxied: `http://${net}.9:8080/floodwatch/` };
}
