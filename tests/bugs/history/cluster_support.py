"""The clients of tests/cluster/support that the backend uses. They need the packages of [test]."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))

from support.signing import SigningKey  # noqa: E402
from support.webhook_receiver import WebhookReceiver  # noqa: E402

__all__ = ["SigningKey", "WebhookReceiver"]
