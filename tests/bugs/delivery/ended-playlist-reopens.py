#!/usr/bin/python3
"""CLI-5, P8, PLAY-10: a playlist that has EXT-X-ENDLIST never lists another broadcast.

The trigger is `channel delete` and `channel create` for one channel, and `channel recover` for
another. The control only begins the next broadcast.
"""

import time

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1,1,1,1") as cluster:
        results, holds = [], True
        for name in ("recreated", "recovered"):
            host = cluster.list_hosts()[0]
            key = cluster.create_channel(name)
            cluster.publish_frames(name, key, 60)
            cluster.run_command("channel", "end", name)
            join = harness.fetch_path(host, f"/live/{name}/index.m3u8?relative=1")
            path = f"/live/{name}/{harness.list_uris(join.text)[-1]}"
            before = harness.fetch_path(host, path)
            if "#EXT-X-ENDLIST" not in before.text:
                raise harness.SetupError(f"path={path} has no EXT-X-ENDLIST")
            if name == "recreated" and not is_control:
                cluster.run_command("channel", "delete", name)
                key = cluster.create_channel(name)
            elif not is_control:
                host = cluster.recover_channel(name, cluster.show_channel(name)["replicas"][1:])[0]
            cluster.publish_frames(name, key, 120)
            time.sleep(1)
            after = harness.fetch_path(host, path)
            holds &= after.status != 200 or after.body == before.body
            results.append(
                f"{path}: {harness.describe_playlist(before)}, then "
                f"{harness.describe_playlist(after)}"
            )
        return holds, "the same ended playlist, or an error", "; ".join(results)


harness.run_test(check_promise)
