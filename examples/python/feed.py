"""A social network of 20,000 users, of whom 3% are online in each step.

A user reads the posts of those that it follows, may post, and then sleeps until its next visit. A
sleeper's steps are known in advance, so a reader waits only for followed users whose latest
visit is still being computed.
"""

import os
from pathlib import Path
from random import Random
from typing import Any

from daily import compose_text, wait_for_model, write_agents
from outstep_service import Idle, Request, Response, create_random, serve_steps

USER_COUNT = 20_000
FOLLOW_COUNT = int(os.environ.get("FOLLOW_COUNT", "20"))
ONLINE_SHARE = 0.03
MAX_POST_COUNT = 3  # the latest posts of a user that others can read


def draw_absence(random: Random) -> int:
    """Return the number of steps before the next visit."""
    step_count = 0
    while random.random() >= ONLINE_SHARE:
        step_count += 1
    return step_count


def create_sleep(step_count: int) -> Idle:
    return {"steps": step_count, "wake": "never"}  # with "change", each post would wake its readers


async def visit_network(request: Request, random: Random) -> Response:
    agent = request["agent"]
    unread = [
        post
        for other in request["neighbors"]
        for post in other["public"]
        if post["step"] >= agent["private"]["last_visit"]
    ]
    await wait_for_model(request, random)  # await your model with the unread posts
    response: Response = {"private": {"last_visit": request["step"]}, "output": len(unread)}
    if random.random() < 0.5:
        is_repost = unread and random.random() < 0.3
        text = random.choice(unread)["text"] if is_repost else compose_text(random, 40)
        posts = [*agent["public"], {"step": request["step"], "text": text}]
        response["public"] = posts[-MAX_POST_COUNT:]
    return response


async def step(request: Request) -> Response:
    random = create_random(request)
    if request["step"] == 1 and (step_count := draw_absence(random)):  # nobody begins asleep
        return {"idle": create_sleep(step_count - 1)} if step_count > 1 else {}
    response = await visit_network(request, random)
    if step_count := draw_absence(random):
        response["idle"] = create_sleep(step_count)
    return response


def create_agents() -> list[dict[str, Any]]:
    """Return users that are out of each other's sight. A few have most of the followers."""
    random, users = Random(0), []
    for number in range(USER_COUNT):
        followed = {int(USER_COUNT ** random.random()) - 1 for _ in range(FOLLOW_COUNT)} - {number}
        y, x = divmod(number, 200)
        follows = [f"user-{other:05}" for other in sorted(followed)]
        user = {"id": f"user-{number:05}", "x": 2 * x, "y": 2 * y, "follows": follows}
        users.append({**user, "public": [], "private": {"last_visit": 0}})
    return users


if __name__ == "__main__":
    write_agents(Path(__file__).with_name("feed-agents.jsonl"), create_agents())
    serve_steps(step, process_count=4)
