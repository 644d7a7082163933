"""The player page around the end of a broadcast, and without Media Source Extensions."""

from support.player import evaluate_video, list_requested_urls, open_player
from support.video import Publisher, create_frames, create_video_channel, generate_clip
from support.waiting import wait_until

FPS = 15
GOP_FRAME_COUNT = 2 * FPS


def test_page_follows_broadcasts_without_an_ended_event(browser, cluster, tmp_path):
    clip = generate_clip(tmp_path / "clip.mp4", 10, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT)
    channel, node, frames = create_video_channel(cluster), cluster.nodes[0], create_frames(clip)

    def publish_frames(session_id, frame_count=4 * GOP_FRAME_COUNT):
        Publisher(channel, node, frames[:frame_count], speed=8, session_id=session_id).run()

    publish_frames(1, GOP_FRAME_COUNT + 2)
    cluster.run_command("channel", "end", "final")
    open_player(browser, node)
    # Chromium omits the end only for some lengths of the last segment's tracks.
    evaluate_video(browser, "void Object.defineProperty(video, 'ended', { value: false })")
    browser.wait_for_text("#status", "Ended")
    button_position = browser.find_element("#rewind").location
    publish_frames(2)
    browser.wait_for_text("#rendition", ".2")
    browser.wait_for_text("#status", "Live")
    assert browser.find_element("#rewind").location == button_position

    evaluate_video(browser, "video.pause()")
    cluster.run_command("channel", "end", "final")
    browser.wait_for_text("#status", "Ended")
    cluster.run_command("channel", "delete", "final")
    channel = create_video_channel(cluster)
    publish_frames(3)
    wait_until(browser.find_element("#live").is_displayed, "the button Go live")
    browser.find_element("#live").click()
    browser.wait_for_text("#rendition", ".1000000001")
    assert browser.list_script_errors() == []


def test_paused_page_resumes_in_its_own_broadcast(browser, cluster, tmp_path):
    clip = generate_clip(tmp_path / "clip.mp4", 16, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT)
    channel, node, frames = create_video_channel(cluster), cluster.nodes[0], create_frames(clip)
    Publisher(channel, node, frames[: 4 * GOP_FRAME_COUNT], speed=16).run()
    open_player(browser, node)
    browser.wait_for_text("#status", "Live")
    evaluate_video(browser, "video.pause()")
    Publisher(channel, node, frames, speed=16, session_id=2).run()
    cluster.run_command("channel", "end", "final")
    Publisher(channel, node, frames, speed=16, session_id=3).run()
    wait_until(browser.find_element("#live").is_displayed, "the button Go live")
    evaluate_video(browser, "performance.clearResourceTimings(), void video.play().catch(() => {})")

    def find_url(text):
        return next((url for url in list_requested_urls(browser) if text in url), None)

    assert ".2/" not in wait_until(lambda: find_url(".m4s"), "a segment")
    assert find_url("rewind=1")
    assert browser.list_script_errors() == []


def test_page_with_a_native_player_names_the_state_of_the_channel(browser, cluster):
    script = "delete window.MediaSource; delete window.ManagedMediaSource;"
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    open_player(browser, cluster.nodes[0])
    browser.wait_for_text("#status", "No such channel")
    create_video_channel(cluster)
    browser.wait_for_text("#status", "Off air")
