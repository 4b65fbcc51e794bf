"""An HTTP proxy on loopback that stands for a site's uplink."""

import contextlib
import select
import socket
import threading


class Uplink:
    """Relays CONNECT requests to ports on loopback. While it is cut, it accepts connections and relays nothing."""

    def __init__(self) -> None:
        self.is_up = True
        self._server = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def get_environment(self) -> dict[str, str]:
        return {"https_proxy": f"http://127.0.0.1:{self._server.getsockname()[1]}", "no_proxy": "", "NO_PROXY": ""}

    def _accept_connections(self) -> None:
        while True:
            threading.Thread(target=self._relay_connection, args=(self._server.accept()[0],), daemon=True).start()

    def _relay_connection(self, robot: socket.socket) -> None:
        with contextlib.suppress(OSError, IndexError), robot:
            port = int(robot.recv(4096).split()[1].rsplit(b":", 1)[1])
            if self.is_up:
                with socket.create_connection(("127.0.0.1", port)) as server:
                    robot.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    self._copy_data(robot, server)
            while not self.is_up and robot.recv(65536):
                pass

    def _copy_data(self, robot: socket.socket, server: socket.socket) -> None:
        while True:
            source = select.select([robot, server], [], [])[0][0]
            data = source.recv(65536)
            if not data or not self.is_up:
                return
            (server if source is robot else robot).sendall(data)
