// Runs the C library under the conformance suite; see ../harness.py. The library has no handles, so
// this program keeps each action's state from its events, as a game would.

#define _POSIX_C_SOURCE 200809L
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "worldcut.h"

enum { MAX_LINE_COUNT = 1 << 16, MAX_GATEWAY_COUNT = 16 };

static const char *const STATUS_NAMES[] = {"durable", "lost", "revoked", "unknown"};
static struct {
  int line_id;
  bool has_result, has_outcome;
  WorldcutStatus status;
} actions[MAX_LINE_COUNT];
static int subscription_lines[MAX_LINE_COUNT];
static int64_t last_action_id = -1, subscription_ids[MAX_LINE_COUNT];
static bool is_reread_due;

// Returns the start of a field's value in JSON that the harness has written, or NULL.
static const char *find_field(const char *json, const char *name) {
  char prefix[40];
  int length = snprintf(prefix, sizeof prefix, "\"%s\": ", name);
  const char *start = strstr(json, prefix);
  return start ? start + length : NULL;
}

// Copies a JSON string that has no escapes.
static char *copy_string(const char *json) { return json ? strndup(json + 1, strcspn(json + 1, "\"")) : NULL; }

static void print_optional_string(const char *text) { printf(text ? "\"%s\"" : "null", text); }

static void print_restored(const WorldcutEvent *event) {
  printf(event->restored < 0 ? ",\"restored\":null}\n" : ",\"restored\":%" PRId64 "}\n", event->restored);
}

static void print_result(const WorldcutEvent *event) {
  if (!event->json && !event->error_code) {
    printf(",\"result\":null");
    return;
  }
  printf(",\"result\":{\"value\":%s,\"error\":", event->json ? event->json : "null");
  print_optional_string(event->json ? NULL : event->error_code);
  printf("}");
}

static void report_result(const WorldcutEvent *event) {
  actions[event->id].has_result = true;
  printf("{\"event\":\"result\",\"id\":%d,\"action_id\":%" PRIu64, actions[event->id].line_id, event->id);
  print_result(event);
  puts("}");
}

static void report_outcome(const WorldcutEvent *event) {
  const char *status = STATUS_NAMES[event->status];
  int line_id = actions[event->id].line_id;
  if (!actions[event->id].has_result) report_result(event);
  printf("{\"event\":\"stream\",\"action_id\":%" PRIu64 ",\"status\":\"%s\"", event->id, status);
  print_result(event);
  print_restored(event);
  actions[event->id].status = event->status;
  if (actions[event->id].has_outcome) return;
  actions[event->id].has_outcome = true;
  printf("{\"event\":\"outcome\",\"id\":%d,\"status\":\"%s\"", line_id, status);
  print_result(event);
  puts("}");
  if (event->status != WORLDCUT_STATUS_DURABLE) return;
  printf("{\"event\":\"details\",\"id\":%d,\"start_epoch\":%" PRIu64 ",\"value_error\":", line_id, event->start_epoch);
  print_optional_string(event->json ? event->error_code : NULL);
  puts("}");
}

static void report_event(WorldcutClient *client, const WorldcutEvent *event) {
  switch (event->kind) {
    case WORLDCUT_EVENT_KIND_SYNC:
      printf("{\"event\":\"sync\",\"generation\":%" PRIu32, event->generation);
      print_restored(event);
      break;
    case WORLDCUT_EVENT_KIND_HISTORY_LOST:
      puts("{\"event\":\"history_lost\"}");
      break;
    case WORLDCUT_EVENT_KIND_UPDATE:
      printf("{\"event\":\"update\",\"update\":%s}\n", event->json);
      break;
    case WORLDCUT_EVENT_KIND_RESULT:
      report_result(event);
      break;
    case WORLDCUT_EVENT_KIND_OUTCOME:
      report_outcome(event);
      break;
    case WORLDCUT_EVENT_KIND_CHANGES:
      printf("{\"event\":\"changes\",\"id\":%d,\"error\":", subscription_lines[event->id]);
      print_optional_string(event->error_code);
      printf(",\"all_rows\":%s,%s\n", worldcut_get_rows(client, event->id), event->json + 1);
      break;
    case WORLDCUT_EVENT_KIND_CLOSED:
      printf("{\"event\":\"closed\",\"code\":\"%s\"}\n", event->error_code);
  }
}

static void subscribe(WorldcutClient *client, int line_id, const char *json) {
  char *name = copy_string(find_field(json, "name")), *object = copy_string(find_field(json, "object"));
  const char *first = find_field(json, "first_key"), *last = find_field(json, "last_key");
  uint64_t first_key = first ? strtoull(first, NULL, 10) : 0, last_key = last ? strtoull(last, NULL, 10) : UINT64_MAX;
  subscription_ids[line_id] = worldcut_subscribe(client, name, object, first_key, last_key);
  subscription_lines[subscription_ids[line_id]] = line_id;
  free(name);
  free(object);
}

static void run_line(WorldcutClient *client, int line_id, const char *line) {
  uint64_t number;
  if (strcmp(line, "reread\n") == 0) {
    is_reread_due = true;
  } else if (sscanf(line, "forget %" SCNu64, &number) == 1) {
    worldcut_forget_outcomes_before(client, number);
  } else if (sscanf(line, "unsubscribe %" SCNu64, &number) == 1) {
    worldcut_unsubscribe(client, subscription_ids[number]);
  } else if (strncmp(line, "subscribe ", 10) == 0) {
    subscribe(client, line_id, line + 10);
  } else if (strncmp(line, "input ", 6) == 0) {
    printf("{\"event\":\"input\",\"id\":%d,\"number\":%" PRId64 "}\n", line_id, worldcut_send_input(client, line + 6));
  } else if ((last_action_id = worldcut_submit_action(client, line)) >= 0) {
    actions[last_action_id].line_id = line_id;
  }
}

static WorldcutClient *connect_client(const char *config) {
  const char *gateways[MAX_GATEWAY_COUNT];
  WorldcutOptions options = {.gateways = gateways, .token = copy_string(find_field(config, "token"))};
  options.resubmit_lost = *find_field(config, "resubmit_lost") == 't';
  for (const char *next = find_field(config, "gateways"); *next != ']';) {
    next = strchr(next, '"');
    gateways[options.gateway_count++] = copy_string(next);
    next = strchr(next + 1, '"') + 1;
  }
  return worldcut_connect(&options);
}

int main(int argument_count, char **arguments) {
  WorldcutClient *client = argument_count == 2 ? connect_client(arguments[1]) : NULL;
  if (!client) {
    printf("{\"event\":\"closed\",\"code\":\"%s\",\"retry_after_ms\":%llu}\n", worldcut_get_error_code(),
           (unsigned long long)worldcut_get_retry_after_ms());
    return 0;
  }
  // `poll` does not see the lines in a buffer.
  setvbuf(stdin, NULL, _IONBF, 0);
  char *line = NULL;
  size_t capacity = 0;
  for (int line_id = 0; line_id < MAX_LINE_COUNT;) {
    if (poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 2) > 0) {
      if (getline(&line, &capacity, stdin) < 0) break;
      run_line(client, line_id++, line);
    }
    for (const WorldcutEvent *event; (event = worldcut_poll_event(client));) report_event(client, event);
    if (is_reread_due && actions[last_action_id].has_outcome) {
      WorldcutStatus status = actions[last_action_id].status;
      const char *has_result = status == WORLDCUT_STATUS_DURABLE ? "true" : "false";
      printf("{\"event\":\"reread\",\"status\":\"%s\",\"has_result\":%s}\n", STATUS_NAMES[status], has_result);
      is_reread_due = false;
    }
    fflush(stdout);
  }
  free(line);
  worldcut_destroy_client(client);
}
