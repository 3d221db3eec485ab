// The scenarios of ../test_c_library.py. The arguments are a scenario's name and a gateway's URL.

#define _GNU_SOURCE
#include <assert.h>
#include <netdb.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "worldcut.h"

static const char *gateway_url;
static WorldcutClient *client;
static atomic_bool has_lookup_started;

// Replaces the resolver with one that never answers. An IP address needs no lookup.
int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
  (void)host, (void)service, (void)hints, (void)result;
  has_lookup_started = true;
  for (;;) pause();
}

static WorldcutClient *connect_client(const char *const *urls, size_t url_count, uint32_t timeout_ms) {
  WorldcutOptions options = {.gateways = urls, .gateway_count = url_count, .token = "t"};
  options.connect_timeout_ms = timeout_ms;
  return worldcut_connect(&options);
}

static const WorldcutEvent *wait_for_event(void) {
  const WorldcutEvent *event;
  while (!(event = worldcut_poll_event(client))) usleep(1000);
  return event;
}

static void connect_during_lookup(void) {
  const char *urls[] = {"ws://gateway.invalid:1"};
  while (!has_lookup_started) assert(!connect_client(urls, 1, 200));
  puts(worldcut_get_error_code());
}

// The gateway closes each connection, so a reconnect reaches the second URL.
static void destroy_during_lookup(void) {
  const char *urls[] = {gateway_url, "ws://gateway.invalid:1"};
  assert((client = connect_client(urls, 2, 0)));
  while (!has_lookup_started) usleep(1000);
  worldcut_destroy_client(client);
  puts("destroyed");
}

static void run_exit_handler(void) {
  assert(worldcut_submit_action(client, "{") == -1);
  puts(worldcut_get_error_code());
  for (int index = 0; index < 2; index++) {
    assert(worldcut_send_input(client, "{}") > 0 && worldcut_set_token(client, "u"));
    assert(worldcut_submit_action(client, "{}") == 0);
    while (wait_for_event()->kind != WORLDCUT_EVENT_KIND_OUTCOME) continue;
    assert(worldcut_get_rows(client, worldcut_subscribe(client, "chat", NULL, 0, 0)));
    worldcut_forget_outcomes_before(client, 1);
    worldcut_destroy_client(client);
    puts("destroyed");
    if (index == 0) assert((client = connect_client(&gateway_url, 1, 0)));
  }
}

// Its calls create the thread-local variables, which `exit` destroys before it runs the handler.
static void call_in_exit_handler(void) {
  assert((client = connect_client(&gateway_url, 1, 0)));
  assert(worldcut_submit_action(client, "{") == -1);
  while (worldcut_poll_event(client)) continue;
  atexit(run_exit_handler);
}

static void poll_after_closure(void) {
  assert((client = connect_client(&gateway_url, 1, 0)));
  worldcut_subscribe(client, "chat", NULL, 0, 0);
  while (worldcut_send_input(client, "{}") > 0) usleep(10000);
  const WorldcutEvent *event;
  while ((event = wait_for_event())->kind != WORLDCUT_EVENT_KIND_CLOSED) {
    if (event->kind == WORLDCUT_EVENT_KIND_CHANGES) puts(event->json);
    if (event->error_code) puts(event->error_code);
  }
  puts(event->error_code);
}

int main(int argument_count, char **arguments) {
  assert(argument_count == 3);
  gateway_url = arguments[2];
  if (strcmp(arguments[1], "connect_during_lookup") == 0) connect_during_lookup();
  if (strcmp(arguments[1], "destroy_during_lookup") == 0) destroy_during_lookup();
  if (strcmp(arguments[1], "call_in_exit_handler") == 0) call_in_exit_handler();
  if (strcmp(arguments[1], "poll_after_closure") == 0) poll_after_closure();
}
