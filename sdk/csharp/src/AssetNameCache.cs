using System;
using System.Collections.Generic;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>A copy of the IDs and names in one catalog. It does not change once it is in use.</summary>
    internal sealed class AssetNames
    {
        internal AssetNames(ulong checksum) => Checksum = checksum;

        internal ulong Checksum { get; }
        internal Dictionary<uint, string> ById { get; } = new Dictionary<uint, string>();
    }

    /// <summary>Lets the client ask for inventories by asset ID, at a small part of their size. Reads never wait for the catalog.</summary>
    internal sealed class AssetNameCache
    {
        // The client fetches the catalog once it has received this many entries of inventories by name, which a copy would have
        // shortened. The threshold doubles after each fetch that fails, as it does for a player token, or finds no new names.
        private const int MinFetchThreshold = 10_000, MaxFetchThreshold = 2_560_000;

        private readonly Func<string, Task<CatalogPage>> _listAssetsAsync;
        private volatile AssetNames? _names;
        private volatile int _threshold = MinFetchThreshold;
        private int _namedCount, _fetchCount;

        internal AssetNameCache(Func<string, Task<CatalogPage>> listAssetsAsync) => _listAssetsAsync = listAssetsAsync;

        /// <summary>The names whose checksum the next request sends, or null.</summary>
        internal AssetNames? Names => _names;

        /// <summary>Moves the packed stacks of player, which was requested with names, to Available.</summary>
        internal void UnpackStacks(Player player, AssetNames? names)
        {
            var namedCount = player.Available.Count;
            if (names != null && player.PackedStacks.Length > 0)
            {
                player.Available.InsertRange(0, DecodeStacks(player.PackedStacks, names, out namedCount));
                player.PackedStacks = Array.Empty<byte>();
            }
            if (Interlocked.Add(ref _namedCount, namedCount) >= _threshold && Interlocked.Exchange(ref _fetchCount, 1) == 0) _ = RefreshNamesAsync();
        }

        private static List<Amount> DecodeStacks(byte[] packed, AssetNames names, out int namedCount)
        {
            var amounts = new List<Amount>();
            var (offset, id) = (0, 0u);
            for (namedCount = 0; offset < packed.Length;)
            {
                id += (uint)ReadVarint(packed, ref offset);
                var amount = new Amount { Asset = names.ById.TryGetValue(id, out var name) ? name : $"#{id}", Quantity = ReadVarint(packed, ref offset) };
                if (amount.Quantity == 0)
                {
                    var length = (int)ReadVarint(packed, ref offset);
                    amount.Asset = Encoding.UTF8.GetString(packed, offset, length);
                    offset += length;
                    amount.Quantity = ReadVarint(packed, ref offset);
                    namedCount++;
                }
                amounts.Add(amount);
            }
            return amounts;
        }

        private static long ReadVarint(byte[] packed, ref int offset)
        {
            for (var (value, shift) = (0L, 0); offset < packed.Length && shift < 63; shift += 7)
            {
                value |= (packed[offset] & 0x7FL) << shift;
                if (packed[offset++] < 0x80) return value;
            }
            throw new FormatException($"packed_stacks has a malformed varint before offset {offset}");
        }

        private async Task RefreshNamesAsync()
        {
            AssetNames? fetched = null;
            try
            {
                fetched = await FetchNewNamesAsync().ConfigureAwait(false);
            }
            catch (SunreachException)
            {
                // Reads continue with the previous names, or by name.
            }
            finally
            {
                _names = fetched ?? _names;
                _threshold = fetched != null ? Math.Max(fetched.ById.Count, MinFetchThreshold) : Math.Min(2 * _threshold, MaxFetchThreshold);
                Volatile.Write(ref _namedCount, 0);
                Volatile.Write(ref _fetchCount, 0);
            }
        }

        /// <summary>Returns null if the names are current, change between two pages, or the world does not pack stacks.</summary>
        private async Task<AssetNames?> FetchNewNamesAsync()
        {
            var page = await _listAssetsAsync("").ConfigureAwait(false);
            if (page.NameChecksum == 0 || page.NameChecksum == _names?.Checksum) return null;
            for (var names = new AssetNames(page.NameChecksum); page.NameChecksum == names.Checksum;)
            {
                foreach (var asset in page.Assets) names.ById[asset.Id] = asset.Name;
                if (page.NextPageToken.Length == 0) return names;
                page = await _listAssetsAsync(page.NextPageToken).ConfigureAwait(false);
            }
            return null;
        }
    }
}
