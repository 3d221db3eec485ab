#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Worldcut
{
    /// <summary>
    /// Sends a session's subscriptions after each sync, and passes their frames to the game. It is not thread-safe.
    /// </summary>
    internal sealed class Subscriptions
    {
        private readonly Action<Action> postCallback;
        /// <summary>Each subscription and its subscribe frame, whose stream and next_seq follow a topic.</summary>
        private readonly SortedDictionary<long, (Subscription Subscription, JObject Frame)> entries = new();
        /// <summary>The subscriptions that the gateway has had since the last sync.</summary>
        private readonly HashSet<long> sentIds = new();
        private long nextId;

        public Subscriptions(Action<Action> postCallback) => this.postCallback = postCallback;

        /// <summary>unsubscribe gets the subscription's id when the game disposes it.</summary>
        public Subscription AddSubscription(SubscriptionOptions options, Action<long> unsubscribe)
        {
            var id = nextId++;
            var frame = new JObject { ["type"] = "subscribe", ["id"] = id, ["name"] = options.Name };
            (frame["first_key"], frame["last_key"]) = ($"{options.FirstKey}", $"{options.LastKey}");
            if (options.Object != null) frame["object"] = options.Object;
            entries[id] = (new Subscription(options.OnChanges, () => unsubscribe(id)), frame);
            return entries[id].Subscription;
        }

        public void RemoveSubscription(long id) => entries.Remove(id);

        /// <summary>A sync ends the subscriptions at the gateway.</summary>
        public void HandleSync() => sentIds.Clear();

        public string? PollFrame(long generation)
        {
            foreach (var id in sentIds.Where(id => !entries.ContainsKey(id)))
            {
                sentIds.Remove(id);
                return $"{{\"type\":\"unsubscribe\",\"id\":{id}}}";
            }
            foreach (var entry in entries.Where(entry => sentIds.Add(entry.Key)))
            {
                entry.Value.Frame["generation"] = generation;
                return entry.Value.Frame.ToString(Formatting.None);
            }
            return null;
        }

        public void HandleFrame(JObject frame)
        {
            var (id, hasGap) = ((long)frame["id"]!, false);
            if (!entries.TryGetValue(id, out var entry)) return;
            if (frame["error"] != null)
            {
                entries.Remove(id);
                sentIds.Remove(id);
            }
            else if ((string?)frame["stream"] is { } stream)
            {
                var (seq, cursor) = ((long)frame["seq"]!, entry.Frame);
                hasGap = cursor["stream"] != null && ((string?)cursor["stream"], (long?)cursor["next_seq"]) != (stream, seq);
                (cursor["stream"], cursor["next_seq"]) = (stream, seq + Subscription.ListItems(frame["messages"]).Count());
            }
            if (entry.Subscription.AddFrame(frame, hasGap)) postCallback(entry.Subscription.DeliverChanges);
        }

        /// <summary>Ends every subscription with the code "closed".</summary>
        public void Close()
        {
            foreach (var id in entries.Keys.ToList())
            {
                var error = new JObject { ["code"] = "closed", ["message"] = "the client has stopped" };
                HandleFrame(new JObject { ["id"] = id, ["error"] = error });
            }
        }
    }
}
