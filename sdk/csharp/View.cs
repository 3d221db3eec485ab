#nullable enable
using System;
using System.Collections.Generic;
using System.Globalization;
using System.IO;
using System.Linq;

namespace Worldcut
{
    /// <summary>Builds update frames from binary keyframes and differences; see docs/protocol.md.</summary>
    internal sealed class View
    {
        public const string UpdatePrefix = "{\"type\":\"update\"";

        private const int Keyframe = 0, Fragment = 2, LastFragment = 3;
        /// <summary>Added to the type of a frame that has the number of the last input.</summary>
        private const int InputFlag = 4;
        private const int FlagBits = 3;
        private const int FlagEntered = 1, FlagMoved = 2, FlagEdited = 4;
        private const int EditRemove = 0, EditReplace = 1;

        private readonly Dictionary<ulong, VisibleObject> objects = new();
        private ulong generation, ownHandle;
        private float mapWidth, mapHeight;
        /// <summary>The parts so far of a large frame.</summary>
        private MemoryStream fragments = new();

        public bool HasPartialFrame => fragments.Length > 0;
        public bool HasPartialKeyframe => HasPartialFrame && fragments.GetBuffer()[0] % InputFlag == Keyframe;

        /// <summary>Returns an update as JSON text if message is or completes a frame.</summary>
        public string AddMessage(byte[] message)
        {
            if (message[0] % InputFlag < Fragment) return ConvertToUpdate(message);
            fragments.Write(message, 1, message.Length - 1);
            if (message[0] != LastFragment) return "{\"type\":\"fragment\"}";
            var frame = fragments.ToArray();
            fragments = new();
            return ConvertToUpdate(frame);
        }

        /// <summary>Applies frame, and returns the whole view as JSON text.</summary>
        private string ConvertToUpdate(byte[] frame)
        {
            // BinaryReader.ReadString reads the protocol's texts: a varint length, and UTF-8.
            using var reader = new BinaryReader(new MemoryStream(frame));
            var (frameType, tick) = (ReadVarint(reader), ReadVarint(reader));
            if (frameType % InputFlag == Keyframe)
            {
                (generation, ownHandle) = (ReadVarint(reader), ReadVarint(reader));
                (mapWidth, mapHeight) = (reader.ReadSingle(), reader.ReadSingle());
                objects.Clear();
            }
            var inputField = frameType >= InputFlag ? $",\"input\":{ReadVarint(reader)}" : "";
            ulong handle = 0;
            while (reader.BaseStream.Position < frame.Length)
            {
                var prefix = ReadVarint(reader);
                handle += prefix >> FlagBits;
                ApplyRecord(handle, prefix % (1 << FlagBits), reader);
            }
            objects.TryGetValue(ownHandle, out var own);
            var ranked = objects.Values.OrderBy(other => RankObject(own!, other)).ThenBy(other => other.Id);
            var entries = string.Join(",", ranked.Select(other => other.EncodeJson()));
            return $"{UpdatePrefix},\"generation\":{generation},\"tick\":{tick}{inputField},\"objects\":[{entries}]}}";
        }

        private void ApplyRecord(ulong handle, ulong flags, BinaryReader reader)
        {
            if ((flags & FlagEntered) != 0) objects[handle] = new(ReadVarint(reader), reader.ReadString());
            if ((flags & FlagMoved) != 0) objects[handle].ApplyMove(reader);
            if ((flags & FlagEdited) != 0) objects[handle].ApplyEdits(reader);
            if (flags == 0) objects.Remove(handle);
        }

        /// <summary>Sorts own first, and then the other objects by distance.</summary>
        private double RankObject(VisibleObject own, VisibleObject other)
        {
            var (x, y) = (Math.Abs((double)other.X - own.X), Math.Abs((double)other.Y - own.Y));
            (x, y) = (Math.Min(x, mapWidth - x), Math.Min(y, mapHeight - y));
            return other == own ? -1 : x * x + y * y;
        }

        private static ulong ReadVarint(BinaryReader reader)
        {
            ulong first = reader.ReadByte();
            return first < 128 ? first : first - 128 + 128 * ReadVarint(reader);
        }

        private sealed class VisibleObject
        {
            private readonly string kindJson;
            private readonly List<(string Name, ulong Key, string Json)> rows = new();
            private string componentsField = "";
            /// <summary>The result of EncodeJson, until the object changes.</summary>
            private string? json;

            public VisibleObject(ulong id, string kind) => (Id, kindJson) = (id, Json.Quote(kind));

            public ulong Id { get; }
            public float X { get; private set; }
            public float Y { get; private set; }

            public void ApplyMove(BinaryReader reader) =>
                (X, Y, json) = (MoveCoordinate(X, reader), MoveCoordinate(Y, reader), null);

            public void ApplyEdits(BinaryReader reader)
            {
                // The rows from the edited one on are in a stack, so that edits in order take linear time.
                var rest = new Stack<(string Name, ulong Key, string Json)>();
                for (var count = ReadVarint(reader); count > 0; count--)
                {
                    var (operation, index) = (ReadVarint(reader), (int)ReadVarint(reader));
                    for (; rows.Count > index; rows.RemoveAt(rows.Count - 1)) rest.Push(rows[rows.Count - 1]);
                    while (rows.Count < index) rows.Add(rest.Pop());
                    if (operation == EditRemove) rest.Pop();
                    else if (operation == EditReplace)
                    {
                        var row = rest.Pop();
                        rest.Push((row.Name, row.Key, reader.ReadString()));
                    }
                    else rest.Push((reader.ReadString(), ReadVarint(reader), reader.ReadString()));
                }
                rows.AddRange(rest);
                var groups = rows.GroupBy(row => row.Name, row => $"\"{row.Key}\":{row.Json}");
                var components = groups.Select(group => Json.Quote(group.Key) + ":" + JoinFields(group));
                (componentsField, json) = (rows.Count == 0 ? "" : ",\"components\":" + JoinFields(components), null);
            }

            public string EncodeJson() => json ??=
                $"{{\"id\":\"{Id}\",\"kind\":{kindJson},\"x\":{FormatFloat(X)},\"y\":{FormatFloat(Y)}{componentsField}}}";

            private static float MoveCoordinate(float coordinate, BinaryReader reader)
            {
                var zigzag = ReadVarint(reader);
                var difference = (int)(zigzag >> 1) ^ -(int)(zigzag & 1);
                var bits = BitConverter.ToInt32(BitConverter.GetBytes(coordinate), 0);
                return BitConverter.ToSingle(BitConverter.GetBytes(unchecked(bits + difference)), 0);
            }

            private static string FormatFloat(float value) => value.ToString("R", CultureInfo.InvariantCulture);

            private static string JoinFields(IEnumerable<string> fields) => "{" + string.Join(",", fields) + "}";
        }
    }
}
