using System.Reflection;

namespace Sunreach.Tests;

/// <summary>Runs the public methods of the classes named *Tests, because the SDK ships no test framework.</summary>
internal static class Program
{
    private static async Task<int> Main()
    {
        var tests = typeof(Program).Assembly.GetTypes().Where(type => type.Name.EndsWith("Tests"))
            .SelectMany(type => type.GetMethods(BindingFlags.Public | BindingFlags.Static)).ToList();
        var failureCount = 0;
        foreach (var test in tests)
        {
            try
            {
                await (test.Invoke(null, null) as Task ?? Task.CompletedTask).WaitAsync(TimeSpan.FromMinutes(1));
            }
            catch (Exception exception)
            {
                failureCount++;
                Console.WriteLine($"FAIL {test.Name}: {exception}");
            }
        }
        Console.WriteLine($"{tests.Count - failureCount} of {tests.Count} tests passed");
        return failureCount == 0 && tests.Count > 0 ? 0 : 1;
    }

    internal static void ExpectEqual<T>(T actual, T expected)
    {
        if (!Equals(actual, expected)) throw new Exception($"actual={actual}, expected={expected}");
    }

    internal static async Task<T> ExpectExceptionAsync<T>(Task task) where T : Exception
    {
        try
        {
            await task;
        }
        catch (T exception)
        {
            return exception;
        }
        throw new Exception($"expected {typeof(T).Name}");
    }

    internal static async Task<SunreachException> ExpectOutcomeAsync(Task task, Outcome outcome, string code)
    {
        var exception = await ExpectExceptionAsync<SunreachException>(task);
        ExpectEqual((exception.Outcome, exception.Code), (outcome, code));
        return exception;
    }
}
