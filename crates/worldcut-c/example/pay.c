// Pays 5 gold in the reference game, and prints the player's balances until that is durable.
//
//   pay GATEWAY_URL TOKEN PAYEE_ID

#include <stdio.h>
#include <threads.h>

#include "worldcut.h"

// Returns the exit status once the payment has an outcome, and -1 before that.
static int handle_events(WorldcutClient *client) {
  for (const WorldcutEvent *event; (event = worldcut_poll_event(client));) {
    if (event->error_code) fprintf(stderr, "%s: %s\n", event->error_code, event->error_message);
    if (event->kind == WORLDCUT_EVENT_KIND_CHANGES) printf("balances: %s\n", worldcut_get_rows(client, event->id));
    if (event->kind == WORLDCUT_EVENT_KIND_OUTCOME) {
      bool is_paid = event->status == WORLDCUT_STATUS_DURABLE && event->json;
      puts(is_paid ? "paid" : "not confirmed");
      return !is_paid;
    }
  }
  return -1;
}

int main(int argument_count, const char **arguments) {
  if (argument_count != 4) {
    fputs("usage: pay GATEWAY_URL TOKEN PAYEE_ID\n", stderr);
    return 2;
  }
  WorldcutOptions options = {.gateways = &arguments[1], .gateway_count = 1, .token = arguments[2]};
  WorldcutClient *client = worldcut_connect(&options);
  char action[100];
  snprintf(action, sizeof action, "{\"kind\":\"pay\",\"to\":\"%s\",\"amount\":5}", arguments[3]);
  int status = -1;
  if (!client || worldcut_subscribe(client, "balances", NULL, 0, UINT64_MAX) < 0 ||
      worldcut_submit_action(client, action) < 0) {
    fprintf(stderr, "%s\n", worldcut_get_error_message());
    status = 1;
  }
  // A game polls once in each frame.
  while (status < 0 && (status = handle_events(client)) < 0) {
    thrd_sleep(&(struct timespec){.tv_nsec = 16000000}, NULL);
  }
  worldcut_destroy_client(client);
  return status;
}
