"""Robots that reach the cluster only through HAProxy."""

from pathlib import Path

from harness import RobotFixture, create_clock_prefix, list_base_ports, run_command, run_koru, start_cluster

BALANCER_HOST = "127.0.0.2"
BASE_PORT = 7400
NODE_CA_FILE = ".koru/operator/node-ca.crt"


def setUpModule() -> None:
    start_cluster(f"--certificate-name {BALANCER_HOST}")
    run_koru(f"enrollment gateways {BALANCER_HOST}:{BASE_PORT}")
    run_koru("token create robots --role enroller --secret-file enroller.token")


def format_listener(port_offset: int, bind_options: str = "", server_options: str = "") -> str:
    servers = (f"  server node-{port} 127.0.0.1:{port + port_offset} {server_options}\n" for port in list_base_ports())
    return f"listen port-{port_offset}\n  bind {BALANCER_HOST}:{BASE_PORT + port_offset} {bind_options}\n" + "".join(
        servers
    )


class LoadBalancerTest(RobotFixture):
    def test_balancer_that_passes_tls_through(self) -> None:
        self.check_robot_life_cycle(NODE_CA_FILE, format_listener(0))

    def test_balancer_that_presents_a_company_certificate(self) -> None:
        names = ("-subj", "/CN=Company", "-addext", f"subjectAltName=IP:{BALANCER_HOST}")
        files = ("-keyout", "company.crt.key", "-out", "company.crt")
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", *names, *files)

        self.check_robot_life_cycle(
            "company.crt", format_listener(0, "ssl crt company.crt", f"ssl ca-file {NODE_CA_FILE}")
        )

    def check_robot_life_cycle(self, ca_file: str, api_listener: str) -> None:
        defaults = "global\n  maxconn 100\ndefaults\n  timeout connect 2s\n  timeout client 1m\n  timeout server 1m\n"
        Path("haproxy.cfg").write_text(defaults + api_listener + format_listener(1) + format_listener(2))
        self.start_process(Path("haproxy.log"), "haproxy", "-db", "-f", "haproxy.cfg")
        run_koru(
            f"agent enroll {self.robot_id} --directory {self.directory} --installed-model good"
            f" --endpoint https://{BALANCER_HOST}:{BASE_PORT} --ca-certificate {ca_file} --token-file enroller.token"
        )
        self.append_config("discover_nodes: false\n")

        self.start_agent(*create_clock_prefix("+400d"))
        self.start_picker()

        self.wait_for_text(self.agent_log, "Renewed the certificate")
        self.start_rollout()
        self.wait_for_gain("2.1")
        self.assertEqual(self.get_status()["gateway"], f"{BALANCER_HOST}:{BASE_PORT}")
        run_koru(f"rollout rollback {self.robot_id} --wait")
        self.wait_for_gain("2.0")
