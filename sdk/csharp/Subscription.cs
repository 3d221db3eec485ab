#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Worldcut
{
    public sealed class SubscriptionOptions
    {
        /// <summary>"balances", "items", or a name that the game has registered.</summary>
        public string Name { get; set; } = "";
        /// <summary>The object's id. Null is the client's own actor.</summary>
        public string? Object { get; set; }
        /// <summary>The lowest key of the rows.</summary>
        public ulong FirstKey { get; set; }
        /// <summary>The highest key of the rows.</summary>
        public ulong LastKey { get; set; } = ulong.MaxValue;
        /// <summary>Its first call has all the rows, and comes even if there are none.</summary>
        public Action<Changes>? OnChanges { get; set; }
    }

    /// <summary>What has happened in a subscription since its last callback. All of it is provisional.</summary>
    public sealed class Changes
    {
        /// <summary>The JSON text of each row that is new or has another value, by key.</summary>
        public SortedDictionary<ulong, string> Rows { get; } = new();
        /// <summary>The keys of the rows that are gone.</summary>
        public List<ulong> Removed { get; } = new();
        /// <summary>The JSON text of a topic's new messages, oldest first.</summary>
        public List<string> Messages { get; } = new();
        /// <summary>Messages may be missing before the first of Messages, or before the next one.</summary>
        public bool HasGap { get; internal set; }
        /// <summary>Why the subscription has ended. No changes follow.</summary>
        public string? ErrorCode { get; internal set; }
        public string? ErrorMessage { get; internal set; }

        internal bool IsEmpty => Rows.Count + Removed.Count + Messages.Count == 0 && !HasGap && ErrorCode == null;
    }

    /// <summary>
    /// It continues through reconnects and rollbacks, until it is disposed. Changes that wait for their
    /// callback are merged, so they stay bounded.
    /// </summary>
    public sealed class Subscription : IDisposable
    {
        /// <summary>The oldest waiting messages beyond this size are dropped, and reported as a gap.</summary>
        private const int MaxWaitingCharCount = 4 << 20;

        private readonly Action<Changes>? onChanges;
        private readonly Action unsubscribe;
        private readonly SortedDictionary<ulong, string> rows = new();
        /// <summary>The rows that differ from rows; null is a removal. Also the lock for the other fields.</summary>
        private readonly Dictionary<ulong, string?> changedRows = new();
        /// <summary>The waiting messages. Null stands for a gap.</summary>
        private readonly LinkedList<string?> messages = new();
        private int messageCharCount;
        private JToken? error;
        private bool hasStarted, isPosted;
        private volatile bool isDisposed;

        /// <summary>All rows, as of the last callback. Read it only where the callbacks run.</summary>
        public IReadOnlyDictionary<ulong, string> Rows => rows;

        internal Subscription(Action<Changes>? onChanges, Action unsubscribe) =>
            (this.onChanges, this.unsubscribe) = (onChanges, unsubscribe);

        /// <summary>Ends the subscription, and cancels its pending callbacks.</summary>
        public void Dispose()
        {
            isDisposed = true;
            unsubscribe();
        }

        /// <summary>Returns whether a call of DeliverChanges has to be posted.</summary>
        internal bool AddFrame(JObject frame, bool hasGap)
        {
            lock (changedRows)
            {
                if ((bool?)frame["keyframe"] == true)
                {
                    changedRows.Clear();
                    foreach (var key in rows.Keys) changedRows[key] = null;
                }
                foreach (var row in (frame["rows"] ?? new JObject()).Children<JProperty>())
                {
                    SetRow(ulong.Parse(row.Name), row.Value.ToString(Formatting.None));
                }
                foreach (var key in ListItems(frame["removed"])) SetRow(ulong.Parse((string)key!), null);
                if (hasGap && messages.Last is not { Value: null }) messages.AddLast((string?)null);
                foreach (var message in ListItems(frame["messages"])) AddMessage(message.ToString(Formatting.None));
                error ??= frame["error"];
                var wasPosted = isPosted;
                isPosted = true;
                return !wasPosted;
            }
        }

        /// <summary>Calls onChanges once, and once more for each further gap.</summary>
        internal void DeliverChanges()
        {
            var batch = new List<Changes>();
            lock (changedRows)
            {
                isPosted = false;
                while (TakeChanges() is { } changes) batch.Add(changes);
            }
            foreach (var changes in batch.TakeWhile(_ => !isDisposed))
            {
                Callbacks.RunCallback(() => onChanges?.Invoke(changes));
            }
        }

        internal static JEnumerable<JToken> ListItems(JToken? array) => (array ?? new JArray()).Children();

        private void SetRow(ulong key, string? json)
        {
            if (json == (rows.TryGetValue(key, out var known) ? known : null)) changedRows.Remove(key);
            else changedRows[key] = json;
        }

        private void AddMessage(string json)
        {
            messages.AddLast(json);
            messageCharCount += MeasureMessage(json);
            if (messageCharCount <= MaxWaitingCharCount) return;
            while (messageCharCount > MaxWaitingCharCount || messages.First is { Value: null }) RemoveFirstMessage();
            messages.AddFirst((string?)null);
        }

        private string? RemoveFirstMessage()
        {
            var json = messages.First!.Value;
            messages.RemoveFirst();
            messageCharCount -= MeasureMessage(json);
            return json;
        }

        private static int MeasureMessage(string? json) => json == null ? 0 : json.Length + 32;

        private Changes? TakeChanges()
        {
            var changes = new Changes { HasGap = messages.First is { Value: null } };
            if (changes.HasGap) RemoveFirstMessage();
            while (messages.First?.Value != null) changes.Messages.Add(RemoveFirstMessage()!);
            foreach (var row in changedRows.OrderBy(row => row.Key))
            {
                if (row.Value != null) rows[row.Key] = changes.Rows[row.Key] = row.Value;
                else if (rows.Remove(row.Key)) changes.Removed.Add(row.Key);
            }
            changedRows.Clear();
            if (error != null && messages.Count == 0)
            {
                (changes.ErrorCode, changes.ErrorMessage, error) = ((string?)error["code"], (string?)error["message"], null);
            }
            var isDue = !hasStarted || !changes.IsEmpty;
            hasStarted = true;
            return isDue ? changes : null;
        }
    }
}
