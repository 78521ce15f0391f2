"""A Cluster whose storage node s0 has its own ext4 filesystem on a loop device. Needs root."""
import os
import subprocess
import sys

from cluster import MIB, Cluster, require_setup

NAMESPACE_FLAG = "--in-namespace"
BLOCK_BYTES, FILESYSTEM_BYTES = 4096, 250 * MIB
LAST_BLOCK = FILESYSTEM_BYTES // BLOCK_BYTES - 1
IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def enter_mount_namespace():
    if NAMESPACE_FLAG not in sys.argv:
        require_setup(os.geteuid() == 0, "expected root, for a loop device in a private mount namespace")
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, NAMESPACE_FLAG])


def run_tool(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, capture_output=True, text=True).stdout.strip()


class MountedCluster(Cluster):
    def create_filesystem(self):
        self.write_file("bad-blocks", f"{LAST_BLOCK}\n")  # No file may get the block that make_block_unreadable uses.
        run_tool("mkfs.ext4", "-q", "-m", 0, "-b", BLOCK_BYTES, "-N", 1024, "-J", "size=4", "-l", f"{self.directory}/bad-blocks",
                 self.image_path, FILESYSTEM_BYTES // BLOCK_BYTES)

    def create_cluster(self):
        self.image_path, self.mount_path = f"{self.directory}/image", self.get_data_directory("s0")
        os.makedirs(self.mount_path)
        self.create_filesystem()
        run_tool("mount", "-o", "loop", self.image_path, self.mount_path)
        super().create_cluster()

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)
        subprocess.run(["umount", self.get_data_directory("s0")], check=False)
        super().__exit__()

    def make_block_unreadable(self, file_name, offset):
        """Maps the block to the end of the filesystem and shortens the device, so that its reads fail with EIO. s0 must be stopped."""
        run_tool("umount", self.mount_path)
        for request in ("clri <1>", f"bmap {file_name} {offset // BLOCK_BYTES} {LAST_BLOCK}"):  # Inode 1 has the bad blocks.
            run_tool("debugfs", "-w", "-R", request, self.image_path)
        # With wrong free block counts, ext4 would mark the last block group corrupt, and lose half of its free space.
        result = subprocess.run(["e2fsck", "-f", "-y", self.image_path], capture_output=True, text=True)
        require_setup(result.returncode <= 1, f"e2fsck failed: {result.stdout}")
        run_tool("mount", "-o", "loop", self.image_path, self.mount_path)
        self.resize_device(LAST_BLOCK * BLOCK_BYTES)

    def resize_device(self, byte_count):
        os.truncate(self.image_path, byte_count)
        run_tool("losetup", "--set-capacity", run_tool("findmnt", "--noheadings", "--output", "SOURCE", self.mount_path))

    def delete_keys(self, keys):
        for start in range(0, len(keys), 5000):
            status = self.client.send_request("POST", self.client.namespace_path + "/bulk/delete", keys[start:start + 5000]).status
            require_setup(status == 200, f"bulk delete has {status=}")

    def get_mounted_node(self):
        return next((node for node in self.get_status().get("nodes", []) if node["name"] == "s0"), {})
